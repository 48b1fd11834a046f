# A name's second address was never tried

Found by a model. Agents, feeders, nodes and clients dialled only the first address, at every attempt. [One class now chooses for all of them](../diallers.md). Test: `ReachableTest`.
