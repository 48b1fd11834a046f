package io.fenceline.history;

import com.google.common.collect.Range;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Records that one history gives another, which has lost them.
 *
 * @param keys where these are all the records that there are
 */
record Supply(KeyRanges keys, List<Map.Entry<ByteString, ByteString>> records) {
  /** It stops after the record that passes this. */
  private static final int BYTES = 1 << 20;

  /** The first part of what is wanted that this view can vouch for. */
  static Supply of(HistoryView view, KeyRanges wanted) {
    KeyRanges known = wanted.within(view.head.settled()).minus(view.head.lost());
    List<Range<BigInteger>> keys = new ArrayList<>();
    List<Map.Entry<ByteString, ByteString>> records = new ArrayList<>();
    long bytes = 0;
    for (Range<BigInteger> range : known.ranges().asRanges()) {
      BigInteger next = range.lowerEndpoint();
      while (range.contains(next) && bytes < BYTES) {
        byte[] from = KeyRanges.key(next);
        BigInteger end = range.upperEndpoint().min(KeyRanges.era(Key.eraOf(from)).upperEndpoint());
        Optional<Map.Entry<ByteString, ByteString>> found =
            view.records.first(from).filter(record -> numberOf(record).compareTo(end) < 0);
        found.ifPresent(records::add);
        bytes += found.map(record -> record.getValue().size()).orElse(0);
        next = found.map(record -> numberOf(record).add(BigInteger.ONE)).orElse(end);
      }
      keys.add(Range.closedOpen(range.lowerEndpoint(), next));
    }
    return new Supply(KeyRanges.of(keys), records);
  }

  static Supply unpack(Unpacker in) {
    return new Supply(KeyRanges.unpack(in), in.list(() -> Map.entry(in.bytes(), in.bytes())));
  }

  byte[] pack() {
    Packer out = keys.pack(new Packer());
    return out.list(records, record -> out.bytes(record.getKey()).bytes(record.getValue()))
        .finish();
  }

  static BigInteger numberOf(Map.Entry<ByteString, ByteString> record) {
    return KeyRanges.number(record.getKey().toByteArray());
  }
}
