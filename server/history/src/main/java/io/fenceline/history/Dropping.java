package io.fenceline.history;

/** When a node may drop its own copy of an old era. */
public enum Dropping {
  /** No backup storage is known. Eras are copied to the archive, if there is one, and are kept. */
  NEVER,
  /** Once every directory has it. They are the archive's, on two file systems, and the backups'. */
  ONCE_ARCHIVED,
  /** There is no archive, and the only directory is in the backup storage, off the node's disk. */
  ONCE_BACKED_UP
}
