// eslint-disable-next-line @typescript-eslint/no-inferrable-types -- A harness replaces this file, with another name.
export const release: string = "";
