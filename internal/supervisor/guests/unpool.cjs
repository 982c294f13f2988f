// Each thread of a guest runs this first. Node.js would cut all of a thread's small Buffers from one pool, and so mix cells' data.
"use strict";
Buffer.poolSize = 0;

// A worker thread inherits the flag that loads this file, unless it is given flags of its own.
const threads = require("node:worker_threads");
threads.Worker = new Proxy(threads.Worker, {
  construct(Worker, [script, options], subclass) {
    const flagged = Array.isArray(options?.execArgv) ? { ...options, execArgv: ["--require", __filename, ...options.execArgv] } : options;
    return Reflect.construct(Worker, [script, flagged], subclass);
  },
});
require("node:module").syncBuiltinESMExports();
