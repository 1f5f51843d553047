package dev.gtflow.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenAddressCheckTest {
  @ParameterizedTest
  @CsvSource({
    "a, 127.0.1.1, , true",
    "a, 127.0.0.1, 10.0.0.2, true",
    "0.0.0.0, 127.0.1.1, 10.0.0.2, false",
    "a, 127.0.0.11, 127.0.0.12, false",
    "a, 10.0.0.1, 10.0.0.2, false"
  })
  void refusesLoopbackThatOtherMachinesWouldDial(
      String listenHost, String ownIp, String otherIp, boolean isRefused) {
    Throwable failure =
        catchThrowable(
            () ->
                ListenAddressCheck.checkListenHost(
                    listenHost,
                    new Peer("a", 1),
                    List.of(new ServerAddress("b", new Peer("b", 1))),
                    host ->
                        Optional.ofNullable(host.equals("a") ? ownIp : otherIp)
                            .flatMap(ListenAddressCheck::resolveHost)));

    assertThat(String.valueOf(failure)).contains(isRefused ? "resolves to " + ownIp : "null");
  }
}
