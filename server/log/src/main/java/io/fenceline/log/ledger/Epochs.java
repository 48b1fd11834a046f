package io.fenceline.log.ledger;

import io.fenceline.base.CarriedCells;
import io.fenceline.base.CellValues;
import io.fenceline.base.Texts;
import io.fenceline.base.TicketTags;
import io.fenceline.protocol.pb.GrantRow;
import io.fenceline.protocol.pb.HeadRow;
import io.fenceline.protocol.pb.RevokedItem;
import io.fenceline.protocol.pb.Target;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out grants' epochs. A grant's epoch is the number of revokes that have covered it: its own,
 * its patient's, its app's and those of the two together, including those from before it was first
 * granted. None is ever forgotten, which is why a late request or a late import always has an epoch
 * to lose to. A grant is live while its epoch is the one in which it was last granted.
 */
record Epochs(
    HeadRow.Builder head, Apps apps, StoredCells cells, EarlyRevokes early, TicketMaker stamps) {
  /** In place of the number of a grant that has ended and given its number up. */
  static final int NO_NUMBER = -1;

  private static final int FIRST_VERSION_OF_NOTED_APPS = 8;

  static boolean hasNumber(GrantRow grant) {
    return grant.getNumber() != NO_NUMBER;
  }

  /** The places in the patient's row of the grants that a target covers. */
  List<Integer> find(Patient patient, Target target) {
    return patient.find(target, apps.named(target.getApp()));
  }

  int of(GrantRow grant) {

    return uncounted(grant) + counted(grant.getNumber(), grant.getApp());
  }

  /** The part of a grant's epoch that only its row knows. */
  static int uncounted(GrantRow grant) {
    return grant.getBase() + grant.getOffset();
  }

  /** The rest of it, which is in memory and only rises. */
  int counted(int number, int app) {
    int own = number == NO_NUMBER ? 0 : stamps.revokes(cells.get(number));
    return head.getEpochFloor() + own + apps.wholeRevokes(apps.get(app));
  }

  /** The epoch of a grant that is at these places. With several spellings, the highest counts. */
  int of(Patient patient, Target grant, List<Integer> places) {
    if (places.isEmpty()) {
      return head.getEpochFloor() + base(patient, grant) + revokesOfApp(grant.getApp());
    }
    int highest = 0;
    for (int place : places) {
      highest = Math.max(highest, of(patient.get(place)));
    }
    return highest;
  }

  boolean isLive(GrantRow grant) {
    return grant.hasGrantedIn() && grant.getGrantedIn() == of(grant);
  }

  /** Feeds each cell on which work of this grant may be open, so that the receipt waits for it. */
  void feed(GrantRow grant, RecentRevokes recent) {
    if (hasNumber(grant)) {
      recent.change(grant.getNumber(), cells.get(grant.getNumber()));
    }
    if (grant.hasFormerNumber()) {
      recent.change(grant.getFormerNumber(), cells.get(grant.getFormerNumber()));
    }
  }

  /** Only for a live grant. */
  String ticket(GrantRow grant) {
    int own = cells.get(grant.getNumber());
    int ofApp = apps.revokes(grant.getApp());
    int stamp = CellValues.count(own) + CellValues.count(ofApp);
    TicketTags tags = stamps.tags().forCells(own, ofApp);
    return tags.issue(grant.getNumber(), grant.getApp(), stamp).toString();
  }

  /** The revokes, other than its app's, that have covered a grant that has no number. */
  int base(Patient patient, Target grant) {
    if (!patient.hasEarlyRevokes()) {
      return patient.revokes();
    }
    return patient.revokes() + early.of(grant) + early.of(grant.toBuilder().clearScope().build());
  }

  int revokesOfApp(String name) {
    App app = app(name);
    return app == null
        ? early.of(Target.newBuilder().setApp(name).build())
        : apps.wholeRevokes(app);
  }

  /** The app that new grants go to. Of several spellings, it is the one revoked most often. */
  @Nullable App app(String name) {
    App most = null;
    for (App app : apps.named(name)) {
      if (most == null || apps.wholeRevokes(app) > apps.wholeRevokes(most)) {
        most = app;
      }
    }
    return most;
  }

  /** Whether it is live, and still has the ticket that it had before a recovery. */
  boolean isCarried(GrantRow grant) {
    int present = head().getEarlierKeysCount();
    return isLive(grant)
        && CarriedCells.isCarried(cells().get(grant.getNumber()), present)
        && CarriedCells.isCarried(apps().revokes(grant.getApp()), present);
  }

  /** If the target names only a patient, notes the apps of those of her grants that qualify. */
  void noteApps(Patient patient, Predicate<GrantRow> qualifies, RevokedItem.Builder item) {
    Target target = item.getTarget();
    if (target.getApp().isEmpty() && RowsVersion.entries(head) >= FIRST_VERSION_OF_NOTED_APPS) {
      Set<String> names = new TreeSet<>();
      for (int place : find(patient, target)) {
        if (qualifies.test(patient.get(place))) {
          names.add(Texts.canonical(apps.get(patient.get(place).getApp()).name));
        }
      }
      item.clearApps().addAllApps(names);
    }
  }
}
