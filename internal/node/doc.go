// Package node runs an app on the cells that an engine keeps. It turns each request, socket message, timer and letter
// into one transaction, and lets nothing leave before the engine has proved that transaction saved.
//
// This package only assembles the parts, answers the controller's orders and reports, and runs the process. Each part is a package,
// which imports only from the rows below its own. Only those of a row that is marked * may also import each other. A test reads this table.
//
//	runtimes       goapp  guest
//	repairs        repair
//	entry points   admission  rehearsal  comparison  operator  settle  backup  bulk  migrator
//	set apart      sealed  detached
//	composition    request  features  restore
//	over features  runs
//	features       sockets  mail  question  outflow  tasks  purging
//	shared work *  timers  delivery  hold  answers  overwrite  upkeep  snapshot  command
//	transactions   kernel
//	foundations *  sched  memo  blackbox  reply  redact  celldb  schemaonly  heartbeat  formfiles  vocabulary
//	the seam       app
//
// Start with app and kernel, and then follow a request from admission through request. The node knows its app only as
// an app.Runtime, so not even this package imports a runtime.
//
// # Two halves
//
// Most features have a half that runs inside a transaction, and a half that acts on what was committed. The first needs only a
// kernel.Call, so a rehearsal can run it on a copy. features.Set gathers those halves. The second needs the live kernel, which a
// rehearsal's app cannot reach.
//
//	inside a transaction   after its commit
//	sockets.Hubs           sockets.Server
//	mail.Post              mail.Service
//	outflow.Emit           outflow.Sender
//	tasks.Roster           tasks.Runner
//	runs.Keeper            runs.Service
//	timers.Table           timers.Loop
//
// The kernel knows none of them by name. It calls features.Set at the end of each transaction, and liveHooks around each commit.
//
// # Tests
//
// Package nodetest starts whole nodes on real engines. Each part's tests use it from an external test package.
package node
