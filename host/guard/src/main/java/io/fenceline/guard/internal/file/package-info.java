/** What a guarded file is made of. */
package io.fenceline.guard.internal.file;
