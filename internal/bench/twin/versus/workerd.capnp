using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  services = [
    (name = "notes", worker = (
      modules = [(name = "worker", esModule = embed "bundle.js")],
      compatibilityDate = "2026-01-01",
      compatibilityFlags = ["nodejs_compat"],
      durableObjectNamespaces = [(className = "Cell", uniqueKey = "cells", enableSql = true)],
      durableObjectStorage = (localDisk = "disk"),
      bindings = [(name = "CELLS", durableObjectNamespace = "Cell")],
    )),
    (name = "disk", disk = (path = "data", writable = true)),
  ],
  sockets = [(name = "http", http = (), service = "notes")],
);
