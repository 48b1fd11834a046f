# Listing a host between two agents

## The problem
An agent that stopped in order gave its lease back by taking its host [out of the registry](leaving-hosts.md). So every
upgrade of an agent made some receipts that did not list running components. An agent cannot know whether another will
follow, so whatever replaces that must also suit a host that is being retired.

## Options
Only the last was built.

| option | |
| --- | --- |
| Stop as if it had crashed | Every receipt in the cluster waits 0.28 s for a standby, or 4.4 s without one |
| Let the next agent amend the receipts | A receipt never changes |
| Keep the members, and list the host under `expired_hosts` | Compact, but readers take that for a host whose open work is not known, and `RestartIT` rightly refuses it |
| **Keep the members, and list each as lease expired** | The same words that a pending receipt already got when its host left |

## The choice
A recalled table gets no renewal until a later incarnation joins, so all its leases count as over. Three things came
with that.

- The agent's last open work used to travel in its members' departures. It now travels in the request that gives the
  lease back, and stays in the table's row, so that a new leader can name it.
- A restarted agent waits a whole lease for a member whose slot it cannot find. After a recall that would hold every
  receipt for a component that had ended between the two agents, so the roster says that no earlier lease is in use.
- A silent host stays for an hour, and raises an alert. A retired host should do neither, so a recalled one stays for a
  minute, and `status` leaves it out as before. A hand-over that takes longer is a departure and a new registration.
