package dev.gtflow.api.internal.plan;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.Operator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The code of one stage, with element types erased: the type checker has matched the schemas.
 *
 * @param inputCodecs by input index
 * @param outputCodecs by output index
 * @param keyCodec null unless the stage is keyed
 * @param keySelectors by input index; empty unless the stage is keyed. A keyed source that reads a
 *     sink has one
 * @param operatorFactory null for sources and sinks. It returns a OneInputOperator or a
 *     TwoInputOperator, by input count. Unkeyed stages use only the StageContext methods.
 */
public record StageCode(
    List<Codec<Object>> inputCodecs,
    List<Codec<Object>> outputCodecs,
    @Nullable Codec<Object> keyCodec,
    List<Function<Object, Object>> keySelectors,
    @Nullable Function<KeyedContext<Object>, Operator> operatorFactory) {}
