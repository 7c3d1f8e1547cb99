# Moving a store node by the manual could stop the store

Found by the `operator` tester, a model. A node that restarted within 5 s of the edit started with the old address, received the new one just afterwards, and never recovered.

Store nodes and coordinators read the store's addresses only at their start. They now dial a changed address as soon as the network file arrives. The restart is gone from the manual, and with it `oncopool_restart_needed` and its alert.

Test: `TestNodesAndClientsFollowMovedNode`.
