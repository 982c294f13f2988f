package testcluster

// ExpectExit lets the running role exit by itself. The result waits for that, and returns its exit code.
func (m *Machine) ExpectExit() (await func() int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.life
	m.life = nil
	return func() int { return m.awaitExit(l) }
}
