# A client behind a balancer stayed on a node that was cut off

Found by a model. The client hung up only on a silent node, and not on one that kept answering that it could not confirm. [It now looks for another](../diallers.md) at the same address. Test: `BalancerTest`.
