package io.fenceline.history;

import io.fenceline.receipt.Member;
import io.fenceline.receipt.Roster;
import java.util.List;

/** A version of the registry, and the index of its leaf. */
record RegistryVersion(long version, long leaf, Roster roster) {
  /** A stored step to one version: from the version before, or from nothing if it is whole. */
  record Link(boolean whole, long leaf, List<Member> joined, List<Integer> left) {
    static Link unpack(Unpacker in) {
      return new Link(
          in.flag(),
          in.number(),
          in.list(() ->
              new Member(
                  in.integer(),
                  in.text(),
                  in.text(),
                  in.text(),
                  in.text(),
                  in.integer(),
                  in.text())),
          in.list(in::integer));
    }

    Packer pack(Packer out) {
      out.flag(whole).number(leaf);
      out.list(
          joined,
          m ->
              out.number(m.number())
                  .text(m.name())
                  .text(m.kind())
                  .text(m.owner())
                  .text(m.host())
                  .number(m.table())
                  .text(m.enforcement()));
      return out.list(left, number -> out.number(number));
    }
  }

  /** Applies links in order. Numbers are never reused, so they can be applied all at once. */
  static RegistryVersion of(long version, Roster base, List<Link> links) {
    Roster roster =
        base.with(
            links.stream().flatMap(link -> link.joined().stream()).toList(),
            links.stream().flatMap(link -> link.left().stream()).toList());
    return new RegistryVersion(version, links.getLast().leaf(), roster);
  }

  Link whole() {
    return new Link(true, leaf, roster.members(), List.of());
  }
}
