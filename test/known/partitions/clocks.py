"""Wrong wall clocks for unchanged Go programs of this rig (linux/amd64). The process's private copy of
the vDSO gets a stub that adds whole seconds to CLOCK_REALTIME. The machine's clock, and the monotonic ones, are not touched."""
import os, struct, subprocess, threading, time
symbols = {}
def symbol(pid):
    st = os.stat(f'/proc/{pid}/exe'); key = st.st_size
    if key not in symbols: symbols[key] = next((int(l.split()[0], 16) for l in subprocess.run(['go', 'tool', 'nm', f'/proc/{pid}/exe'], capture_output=True, text=True).stdout.splitlines() if l.endswith(' runtime.vdsoClockgettimeSym')), None)
    if not (at := symbols[key]): del symbols[key]; raise OSError('no symbol')
    return at
def skew(pid, seconds):
    var = symbol(pid); end = next(int(l.split()[0].split('-')[1], 16) for l in open(f'/proc/{pid}/maps') if '[vdso]' in l); at = end - 64; f = os.open(f'/proc/{pid}/mem', os.O_RDWR)
    try:
        real, = struct.unpack('Q', os.pread(f, 8, var))
        if not real: raise OSError('not started yet')
        if real != at:  # push rdi, rsi, rsi; call real; pop rsi, rsi, rdi; if rdi == 0: [rsi] += offset; ret
            assert not any(os.pread(f, 64, at)), 'no room in the vDSO'
            os.pwrite(f, b'\x57\x56\x56\xe8' + struct.pack('i', real - (at + 8)) + b'\x5e\x5e\x5f\x85\xff\x75\x0a\x48\x8b\x0d' + struct.pack('i', 56 - 22) + b'\x48\x01\x0e\xc3', at)
        os.pwrite(f, struct.pack('q', seconds), at + 56); os.pwrite(f, struct.pack('Q', at), var)
    finally: os.close(f)
class Clocks(dict):
    """clocks[machine] = seconds. It applies to the machine's processes, and to new ones within some 30 ms of their start."""
    def __init__(s, net): s.net, s.done = net, {}; threading.Thread(target=s.keep, daemon=True).start()
    def keep(s):
        while not s.net.over:
            for m, by in list(s.items()):
                for pid, _ in s.net.procs(m):
                    try:
                        if s.done.get(pid, 0) != by: skew(pid, by); s.done[pid] = by
                    except (OSError, StopIteration, struct.error): pass
            time.sleep(.03)
    def set(s, m, by):  # Returns once it has taken effect.
        s[m] = by; end = time.time() + 60
        while any(s.done.get(pid, 0) != by for pid, _ in s.net.procs(m)): assert time.time() < end, 'the clock could not be set'; time.sleep(.05)
