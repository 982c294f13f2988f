package guest

import (
	"bytes"
	"os"
	"strconv"
	"time"

	"sluice.dev/sluice/internal/protocol/launch"
)

// clockTick is the unit of processor time in /proc.
const clockTick = 10 * time.Millisecond

// A thread is runnable if it has a processor or waits for one, and paused if a signal has stopped it.
const runnable, paused = "R", "T"

// meter reads a guest's files in /proc, as proc_pid_stat(5) and proc_pid_statm(5) describe them.
type meter struct {
	process launch.Guest
	// lastCPU stands once the process is gone.
	lastCPU time.Duration
}

// cpu is the processor time of all the guest's threads.
func (m *meter) cpu() time.Duration {
	cpu, _ := readStat(m.process.Stat)
	m.lastCPU = max(m.lastCPU, cpu)
	return m.lastCPU
}

// thread returns the processor time of the thread that runs the app, and its state.
func (m *meter) thread() (cpu time.Duration, state string) { return readStat(m.process.ThreadStat) }

// privateBytes is the guest's resident memory that is no file's.
func (m *meter) privateBytes() int64 {
	const resident, shared = 1, 2
	fields := fieldsOf(m.process.Statm)
	return (numberAt(fields, resident) - numberAt(fields, shared)) * int64(os.Getpagesize())
}

func readStat(file *os.File) (cpu time.Duration, state string) {
	const userTime, systemTime = 11, 12 // They are counted from after the name.
	fields := fieldsOf(file)
	if len(fields) == 0 {
		return 0, ""
	}
	return time.Duration(numberAt(fields, userTime)+numberAt(fields, systemTime)) * clockTick, string(fields[0])
}

// fieldsOf returns those after the process's name, if the file has that. A process that is gone has none.
func fieldsOf(file *os.File) [][]byte {
	text := make([]byte, 256)
	size, _ := file.ReadAt(text, 0) // A short file is no failure.
	return bytes.Fields(text[bytes.LastIndexByte(text[:size], ')')+1 : size])
}

func numberAt(fields [][]byte, i int) int64 {
	if i >= len(fields) {
		return 0
	}
	number, _ := strconv.ParseInt(string(fields[i]), 10, 64) // The kernel writes only numbers there.
	return number
}

// starvation adds up a thread's waits for a processor, from looks at it.
type starvation struct{ starved, age, cpu time.Duration }

// note takes in a look at a thread of some age. If it wants a processor, all that it has not had of one since the last look was a wait.
func (s *starvation) note(age, cpu time.Duration, state string) {
	if state == runnable {
		s.starved = max(s.starved+(age-s.age)-(cpu-s.cpu), 0)
	}
	s.age, s.cpu = age, cpu
}
