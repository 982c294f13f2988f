# Azure Blob and Google Cloud Storage

Sluice ran only on S3 and its kin. Azure does not speak S3. Google does, but its `If-Match` is only for reads, and users report that its own
conditions cannot be mixed with Amazon's signature. **No real bucket was used** for anything here: only documents, the libraries' source and emulators.

## What a library costs

Every app links Sluice's library, and every rollout ships that program and starts it on each node. Each library was first linked alone into a stripped
program that has `net/http` (6.0 MB). Processor time is that of a build with the rows above it cached.

| library | packages | adds, MB | build, processor s | allocated at start, kB more |
| --- | --- | --- | --- | --- |
| `azblob` 1.8.4, which brings Apache Arrow | 97 | 5.1 | 80 | 94 |
| `azidentity` | 70 | 3.0 | 8 | 81 |
| `cloud.google.com/go/auth` | 19 | 2.3 | 4 | 135 |
| `google.golang.org/api/storage/v1` | 225 | 9.9 | 32 | 405 |
| `cloud.google.com/go/storage` | 463 | 30.2 | 151 | 2,118 |

So Google's is the generated JSON client, and `azblob` stays at 1.8.0, the last before Arrow. Its later fixes are to batches, SAS, structured messages and parallel downloads, which Sluice does not use.

| design | |
| --- | --- |
| Both in every app | At least 17 MB more for everyone. |
| A build tag that the deploy adds | `go mod tidy` follows every tag, so each app would download both libraries. A built program, as in `deploy --from`, cannot be given a tag. |
| Nodes speak S3 to their supervisor, which translates | Any program would do. But a node must outlive its supervisor, and each append gets a hop. |
| Our own requests, with the libraries only for credentials | Any program would do, at almost no cost. But with no real service to try, the makers' code is the best evidence of what goes on the wire. |
| **An import in the app** | Chosen. The others were only reasoned about. |

The chains of credentials are only in the `sluice` program. Nodes get a token from their supervisor, by the socket that passes Amazon's keys on.

| program | MB | resident at its start, MB | allocated by `init`, kB |
| --- | --- | --- | --- |
| `examples/notes` before | 35.04 | 19.5 | 1,361 |
| now | 35.07 | 19.6 | 1,361 |
| with `sluiceazure` | 35.96 | 20.2 | 1,412 |
| with `sluicegcs` | 52.51 | 26.3 | 1,715 |
| `sluice` before, stripped | 90.2 | 83.9 | 3,088 |
| now | 95.2 | 86.5 | 3,367 |

Resident sizes are medians of 60 alternating starts. **A TypeScript app's node is the `sluice` program, so it pays the last row on any cluster.** Most of that is mapped code, which a host's
nodes share. The median processor time of `sluice version` went from 43 to 48 ms, on a machine so busy that the first two rows differed by 1 ms. Google's client is dear in an app because it imports gRPC, which it never calls.

A new app's `go.mod` leaves out the modules that only the drivers need. The library's copy keeps them, so `go mod tidy` picks the tested versions.

## Refusing a program

The leader reads the stored program at each deploy, and looks for the name of the driver's function, which even a stripped executable has. The list of modules would not do: an app may use `azblob` itself.
A check at the upload would miss programs that `store move` has brought. That command checks the releases that may still run. A rollback to an older one is not checked: its nodes exit as they start.

## What differs from S3

- A second create on Azure gets 409 `BlobAlreadyExists`. S3's 409 is retried, and this must not be.
- Azure's ETags have quotes in headers and none in listings. The driver drops them.
- Google's generation is the ETag. The probe's stale ETag is all zeros, and generation 0 means "create": the driver sends 1 for it.
- Google answers 404 with one reason for a missing object and a missing bucket. Only its message differs, and fake-gcs-server's does not. So any other 404 is checked by a listing.
- Both libraries' retries are off, and a test counts the requests.
- Both clouds have soft delete, which Google turns on for new buckets. A purge then erases nothing, and says so. That, and the refusal of a hierarchical namespace, have met only scripted answers.
- Deletes go one by one. Azure has batches of 256, but Google's library has none, and one way is simpler. The rate at full size is not known.
- Previews would need an issuer for each cloud, and no emulator could show that it confines them. They are refused.

A prototype's study reckoned that a new bucket at Google takes about 1,000 writes a second, which then meant 28 s for a rollout over 180 nodes.

## What went wrong

- I first put `store move`'s check in the wrong branch, and a move by hand took a fleet to a store that it could not reach. A test now makes that move.
- On a busy machine Azurite kept the contract suite's new connections waiting over 5 s for a handshake. A proxy in the tests now does those, and the suite is unchanged.

## Tigris, and EKS Pod Identity

Tigris is by default consistent only within a region, which a probe from one machine cannot see. A warning would leave the default unsafe, and a refusal would also bar buckets that are strongly consistent.
So every request has `X-Tigris-Consistent`. At first only those to its own hosts had, which [missed a domain in front of it](bug-tigris-under-another-name.md).

Pod Identity's session tags pass on to a chained role. They need `sts:TagSession`, and are reported to take 74% of the room that a preview's policy needs too. Either failure used to leave a preview waiting.
`preview create` is now refused, and names `--disable-session-tags`. Neither service was run.
