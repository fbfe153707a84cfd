package dev.shunt.codec;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeResolverBuilder;
import com.fasterxml.jackson.databind.jsontype.impl.StdTypeResolverBuilder;
import java.util.Arrays;
import java.util.List;

/** Tags each case of a sealed interface with its name, leaving out the package so that stored data survives a move. */
final class SealedTypes extends NopAnnotationIntrospector {
    @Override
    public TypeResolverBuilder<?> findTypeResolver(MapperConfig<?> config, AnnotatedClass type, JavaType baseType) {
        if (!isInSealedFamily(type.getRawType())) {
            return null;
        }
        return new StdTypeResolverBuilder().init(JsonTypeInfo.Id.NAME, null).inclusion(JsonTypeInfo.As.WRAPPER_ARRAY);
    }

    @Override
    public List<NamedType> findSubtypes(Annotated annotated) {
        if (!(annotated instanceof AnnotatedClass) || !isSealedInterface(annotated.getRawType())) {
            return null;
        }
        return Arrays.stream(annotated.getRawType().getPermittedSubclasses())
                .map(NamedType::new)
                .toList();
    }

    @Override
    public String findTypeName(AnnotatedClass type) {
        return type.getName().substring(type.getName().lastIndexOf('.') + 1);
    }

    private static boolean isInSealedFamily(Class<?> type) {
        return !type.getPackageName().startsWith("java.")
                && (isSealedInterface(type)
                        || Arrays.stream(type.getInterfaces()).anyMatch(SealedTypes::isSealedInterface));
    }

    private static boolean isSealedInterface(Class<?> type) {
        return type.isInterface() && type.isSealed();
    }
}
