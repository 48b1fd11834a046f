package io.fenceline.raft.jraft;

import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;

/** Makes the Raft library use our transport. It is public only for the service loader. */
@SPI(priority = 1)
public final class RpcFactory implements RaftRpcFactory {
  /** For the service loader. */
  public RpcFactory() {}

  @Override
  public void registerProtobufSerializer(String className, Object... args) {
    // Frames name their kind, so nothing is ever looked up by class name.
  }

  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new RaftClient();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("the library's server and admin calls are not used");
  }
}
