/** One line of a POST to the feed's consumer. */
export interface Entry {
  readonly cell: string;
  /** With `seq`, this puts one cell's entries in order. It rises whenever the cell is replaced or deleted. */
  readonly epoch: number;
  /** Counts the entries of an epoch from 1. */
  readonly seq: number;
  readonly kind: "emit" | "gap" | "restore" | "import" | "delete" | "purge";
  /** When the entry was made, in RFC 3339. */
  readonly at: string;
  /** What the app has emitted, if that is JSON. Otherwise it is in `text` or, if it is not UTF-8, in `base64`. */
  readonly payload?: unknown;
  readonly text?: string;
  readonly base64?: string;
}
