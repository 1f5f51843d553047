package dev.gtflow.control.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.TokenMessages;
import dev.gtflow.protocol.auth.ScopedToken;
import dev.gtflow.protocol.auth.TokenId;
import dev.gtflow.protocol.auth.TokenScope;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.auth.TokenScope.Grant;
import dev.gtflow.protocol.auth.TokenSecret;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TokenTableTest {
  @Test
  void fullTableFitsInASnapshotAndAcceptsATokenAfterARevocation() {
    TokenTable.Update update =
        new TokenTable.Update(TokenTable.of(TokenTable.Snapshot.EMPTY), Outcome.SUCCESS);
    int tokenCount = -1;
    while (update.outcome().isSuccess()) {
      update = update.table().createToken(createChange(++tokenCount, 0));
    }

    Bytes snapshot =
        MetadataCodec.encodeValue(
            TokenTable.Snapshot.class, update.table().toSnapshot(), FormatLevel.CURRENT);
    TokenTable restored =
        TokenTable.of(MetadataCodec.decodeValue(TokenTable.Snapshot.class, snapshot));

    assertThat(tokenCount).isGreaterThan(150_000);
    assertThat(snapshot.length()).isLessThan(Network.MAX_FRAME_BYTES / 2);
    assertThat(restored.streamTokens()).hasSize(tokenCount);
    assertThat(restored.createToken(createChange(tokenCount, 0)).outcome().errorCode())
        .isEqualTo(TokenMessages.TOKEN_CONFLICT);
    assertThat(
            restored
                .revokeToken(new TokenId("gateway-140000", 140_001))
                .createToken(createChange(tokenCount, 1))
                .outcome())
        .isEqualTo(Outcome.SUCCESS);
  }

  private static Change.CreateToken createChange(int index, long revocationCount) {
    String name = "gateway-" + index;
    TokenScope scope =
        new TokenScope(
            List.of(new Grant(Access.PRODUCE, "fleet", "telemetry")), name + "/", List.of());
    return new Change.CreateToken(
        new ScopedToken(
            name, 0, TokenSecret.parse(name).computeVerifier(), scope, Optional.empty()),
        revocationCount);
  }
}
