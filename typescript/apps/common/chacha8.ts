// The bytes of Go's rand.ChaCha8, from which the tests make their values: https://c2sp.org/chacha8rand

const constants = [0x61707865, 0x3320646e, 0x79622d32, 0x6b206574];
const x = new DataView(new ArrayBuffer(64));
const word = (i: number): number => x.getInt32(4 * i, true);

function mix(sum: number, added: number, turned: number, bits: number): void {
  x.setInt32(4 * sum, word(sum) + word(added), true);
  const mixed = word(turned) ^ word(sum);
  x.setInt32(4 * turned, (mixed << bits) | (mixed >>> (32 - bits)), true);
}

function quarterRound(a: number, b: number, c: number, d: number): void {
  mix(a, b, d, 16);
  mix(c, d, b, 12);
  mix(a, b, d, 8);
  mix(c, d, b, 7);
}

/** Returns sixteen blocks, with the words of each four interleaved. */
function iterate(key: Buffer): Buffer {
  const keyWords = Array.from({ length: 8 }, (_, i) => key.readInt32LE(4 * i));
  const out = Buffer.alloc(1024);
  for (let block = 0; block < 16; block++) {
    for (let i = 0; i < 16; i++) {
      x.setInt32(4 * i, (i < 4 ? constants[i] : i < 12 ? keyWords[i - 4] : i === 12 ? block : 0) ?? 0, true);
    }
    for (let round = 0; round < 8; round++) {
      const shift = round % 2;
      for (let i = 0; i < 4; i++) {
        quarterRound(i, 4 + ((i + shift) % 4), 8 + ((i + 2 * shift) % 4), 12 + ((i + 3 * shift) % 4));
      }
    }
    for (let i = 0; i < 16; i++) {
      out.writeInt32LE((word(i) + (i >= 4 && i < 12 ? (keyWords[i - 4] ?? 0) : 0)) | 0, 256 * (block >> 2) + 16 * i + 4 * (block % 4));
    }
  }
  return out;
}

export function chaCha8(seed: Buffer, size: number): Buffer {
  const given = 992; // The rest of an iteration is the next key.
  const bytes = Buffer.alloc(size);
  for (let at = 0, key = seed; at < size; at += given) {
    const out = iterate(key);
    out.copy(bytes, at, 0, given);
    key = out.subarray(given);
  }
  return bytes;
}
