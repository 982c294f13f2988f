# Packages and files beside the bundle

**Problem.** `sharp` and `tiktoken` bundled without an error and failed on the host: one loads a native addon, and the other reads a `.wasm` file from its own folder. A warning came later, and gave no way to go on.

## Where the files go

| option | outcome |
| --- | --- |
| Hosts run `npm install` | Not built. A start would depend on a registry, and run a package's scripts beside every fleet's data. |
| A second object in the store | Not built. Rollbacks, previews, sealed processes, `deploy --from`, the fetch from peers and the sweep would each have to learn of it. |
| More entries in the bundle's ZIP | Chosen. A program is still one object with one digest, so none of those changed. A change to one line uploads the packages again: 19 MB compressed for the four below. |

A bundle with files has format 2, which a host of 0.5.0 refuses. Any other is byte for byte what it was.

**Layout.** pnpm's tree is made of links, and a host should write none for a bundle that nobody has reviewed. So the bundler follows each package's dependencies as Node.js would,
and lays them out again as npm does: at the top if the name is free, and otherwise nested. `sharp` 0.34, `tiktoken`, `bcrypt` 6 and `@node-rs/xxhash` gave the same digest from npm and from pnpm 9: 245 files and 43 MB.
All four ran on a node, in a comparison's sealed processes, in a preview, and after `deploy --from`.

**Unpacking.** The script alone is copied for each node. Doing that with 43 MB would slow every start, under the supervisor's lock. Hard links would cost a call for each file, and count against a preview's disk.
So the files are unpacked once, beside the cached program, when that is fetched. Nothing there is synced. Whenever the program is verified again, which is at most every 30 s, each file's CRC is checked and a damaged one is replaced.

## What the first version got wrong

- Every sandbox failed with "No native build was found". Landlock let a guest read its code but not list it, and `node-gyp-build` lists `prebuilds`.
- That failure's verdict said only "the app's process ended". Node.js loads a static import before the bundle's first line, and so before the guest has set up its error reports, its tunnel and its clock.
  Rewriting the import to `const {a} = await import(…)` would freeze live bindings. Three small modules now stand in for the package, and keep them.
- The refusal named `@node-rs/xxhash-linux-x64-gnu` too, which is wrong on any other machine. It now names the package that imports an addon.

## Which host can run it

Loading each addon to try it would run the app's code outside its sandbox. So the bundler reads each `.node` file's ELF headers: the processor, the C library, the newest `GLIBC_` symbol, and the number in `node_register_module_vN`.
A host needs one build that fits for each package, since `bcrypt` ships ten. It asks its Node.js, which costs one more short process for each start of a release with addons.
An addon that registers in the old way, from a constructor, shows no ABI, and one may need a shared library that the host lacks. Both fail as the app loads, with a verdict.

**What is refused.** A bundled package with a `binding.gyp` or a `.node` file, or one that has a `.wasm` file, looks in its own folder, and is not handed that file by an import. Some could do without, as `bufferutil` can, but a line in `package.json` is cheaper than a failure on a host.
Whether code ever reads some other file cannot be known without running it, so a line that seems to gets a warning.
