package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import io.fenceline.raft.group.Member;

/** Where the Raft library's calls to other nodes go. */
public interface Outbound {
  boolean isConnected(Member member);

  /** It must not wait. A heartbeat's answer must be given on the callback's own executor. */
  void call(Member to, Object request, InvokeCallback callback, long timeoutMillis);
}
