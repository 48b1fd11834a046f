package io.fenceline.history;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Arrays;

/** Some ranges of {@link Key}s, each of which is taken as one number. Immutable. */
record KeyRanges(ImmutableRangeSet<BigInteger> ranges) {
  static final KeyRanges NONE = new KeyRanges(ImmutableRangeSet.of());

  static KeyRanges of(Iterable<Range<BigInteger>> ranges) {
    return new KeyRanges(ImmutableRangeSet.unionOf(ranges));
  }

  /** From one key through another number of its run. It is empty if that is lower. */
  static Range<BigInteger> run(Key from, long through) {
    BigInteger start = number(from.bytes());
    return Range.closedOpen(
        start,
        through < from.number() ? start : number(from.at(through).bytes()).add(BigInteger.ONE));
  }

  static Range<BigInteger> era(int number) {
    return Range.closedOpen(number(Key.startOf(number)), number(Key.startOf(number + 1)));
  }

  /** A key's number, or that of the first key which begins so. */
  static BigInteger number(byte[] key) {
    return new BigInteger(1, Arrays.copyOf(key, Key.BYTES));
  }

  static byte[] key(BigInteger number) {
    byte[] digits = number.setBit(Key.BYTES * Byte.SIZE).toByteArray();
    return Arrays.copyOfRange(digits, 1, digits.length);
  }

  static KeyRanges unpack(Unpacker in) {
    return of(
        in.list(() ->
            Range.closedOpen(number(in.bytes().toByteArray()), number(in.bytes().toByteArray()))));
  }

  Packer pack(Packer out) {
    return out.list(
        ranges.asRanges(),
        range ->
            out.bytes(ByteString.copyFrom(key(range.lowerEndpoint())))
                .bytes(ByteString.copyFrom(key(range.upperEndpoint()))));
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  boolean meets(Range<BigInteger> range) {
    return !range.isEmpty() && ranges.intersects(range);
  }

  KeyRanges plus(KeyRanges other) {
    return new KeyRanges(ranges.union(other.ranges));
  }

  KeyRanges minus(KeyRanges other) {
    return new KeyRanges(ranges.difference(other.ranges));
  }

  KeyRanges within(KeyRanges other) {
    return new KeyRanges(ranges.intersection(other.ranges));
  }
}
