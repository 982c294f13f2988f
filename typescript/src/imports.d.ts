// These are the imports that `sluice deploy` resolves, besides code and JSON.

/** The SQL files of a folder, such as "migrations:../drizzle", in the order of the numbers that begin their names. */
declare module "migrations:*" {
  const scripts: readonly string[];
  export default scripts;
}

/** A module for browsers, such as "browser:../page/main.ts", bundled with all that it imports. */
declare module "browser:*" {
  const script: string;
  export default script;
}

declare module "*.sql" {
  const text: string;
  export default text;
}

declare module "*.html" {
  const text: string;
  export default text;
}

declare module "*.css" {
  const text: string;
  export default text;
}

declare module "*.txt" {
  const text: string;
  export default text;
}

declare module "*.wasm" {
  const bytes: Uint8Array;
  export default bytes;
}
