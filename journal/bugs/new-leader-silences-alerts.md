# An election ended alerts whose cause went on

## Who found it

A tester, a model, with a real Prometheus.

## How it showed

`FencelineHostFenced` resolved at an orderly restart of the leader, although the host was still fenced, and began its
wait again.

## Cause

The rule kept the leader's `instance` as a label, so the next leader's figure was another alert. Three more rules had
that form.

## Fix

Those rules drop the label. That alone would still end an alert if a scrape met no leader, so the three with long waits
take the last figure that a leader gave in the past minute.

## Test

`deploy/prometheus/alerts.test.yml` has an election with one such scrape. It fails on the old rules.

## Cost

The four alerts no longer have the label `instance`.
