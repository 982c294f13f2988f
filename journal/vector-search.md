# Vector search with vec1

**Problem.** An agent's cell wants the nearest of its embeddings. A scan in the handler took 1.5 to 4 s for 50,000 vectors of 768 floats. The target was 25 ms with 95% recall.
The SQLite driver ships `vec1` 0.8, translated to Go without SIMD.

## Which index

All times are the process's processor time for one search, on a Xeon of 2.8 GHz with a load of over 100 on 32 threads, which stretches them. The vectors are made up: a common mean, 64 directions of falling weight, and noise.
Each search takes `k` candidates and orders them exactly. These rows are a bare session's, with 30 queries:

| index | building it | search | ms | recall |
| --- | --- | --- | --- | --- |
| one bit a float, made in a migration from a zero vector | none | k 400 | 24 | 0.85 |
| the same, with 32 buckets | 5 s | k 400, a fifth of the buckets | 17 | 0.89 |
| the same, with 64 | 9 s | k 600, half | 31 | 0.95 |
| the same, with 128 | 22 s | k 600, half | 26 | 0.95 |
| whole vectors in 64 buckets | 12 s, and 147 MiB written | a fifth | 101 | 0.97 |
| **48 bytes of product codes, no buckets** | 32 s for 50,000 | k 200 | 20 to 28 | 0.95 to 0.97 |
| the same, with 16 buckets | 31 s | k 400, half | 23 | 0.96 |

The first row was the hope, since it needs no training. Its recall was too low. Product codes trained on the first 1,024 vectors take 5 s, and later inserts pay for their own codes, so no transaction nears `limits.handler`.
Through a whole node, on a snapshot (`BenchmarkVectorSearch`, 100 queries):

| bytes | k | ms | recall |
| --- | --- | --- | --- |
| 48 | 250 | 29.6 | 0.987 |
| 48 | 200 | 24.2, at a load of 70 | 0.972 |
| 48 | 160 | 28.7 | 0.951 |
| 32 | 300 | 26.7 | 0.950 |
| 24 | 500 | 27.2 | 0.958 |

So on that machine the target is met only just, and only when its load is lower. Half of the time is the scalar scan. About 3 ms each go on loading the model, on reading the candidates, and on closing the connection, which any session that reads 2 MiB does. Keeping such connections was not tried.

## What registering it was not enough for

| found | now |
| --- | --- |
| A table keeps its model in memory, and reloads it only if the count of rebuilds differs. Two cells that were each rebuilt once would share one. Only a query that happened to fail kept them apart. | Such a cell shares no parsed schema, by a rule of its own. |
| `vec1_config` sets the connection's `nprobe`, which the next cell would get. | It is refused. |
| Training takes memory 32 MiB at a time, however little it has read. | Its connection is closed afterwards. |
| A deleted vector and its columns stayed in the index, and so in exports. | [The cleaning](deleted-words.md) compacts each list that has one. |
| An index's new entries are in memory when the cell's size is checked. | They are flushed first, near the limit. |
| The module does not claim its own tables, so a restore and a comparison took their layout for the app's data. | Both read the virtual table's rows. |
| With `quantizer: "bq"` and `distance: "cos"`, a search found nothing, and `integrity_check` failed on a fresh index. | It is refused: see below. |

[More was needed](pending-vectors.md) for the entries that an index holds in memory. Savepoints needed nothing: `TestVectorSearchFindsWhatAScanDoes` undoes inserts, deletions and rebuilds at random, in five kinds of index on one connection.

**Cleaning.** A rebuild would take 20 s in one transaction. Zeroing the entries would need four layouts of codes, and those of the columns. Instead a step overstates a list's count of deleted entries, and updates one live row to itself,
so that `vec1` compacts the list. That relies on the list's 12 bytes of header, and a test fails if they change.

**Bits by cosine.** Of 24 combinations of quantizer, distance, buckets and residuals, the three with `bq` and `cos` failed `integrity_check`. Reading the options of `vec1_train` would miss a bound value, and a model that was trained elsewhere.
So the saved model's head is read after each statement of a session that has written one, and the transaction fails. The head's layout was worked out from those 24 models, and `TestAnIndexOfBitsByCosineIsRefused` fails if it changes.

**Loading.** Registering the module takes 25 µs of the 820 that a connection takes to open. A connection registers it only once a schema or a statement has the text `vec1`, or for a file whose schema is unknown.
