package io.arcstore.protocol.wire;

import io.arcstore.model.Release;
import io.arcstore.model.Since;
import io.arcstore.protocol.ControllerRequest;
import io.arcstore.protocol.Request;
import io.arcstore.protocol.write.Statement;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares values with an older format version. It visits only the components whose types reach something newer. */
@SuppressWarnings("ReferenceEquality") // An unchanged value keeps its identity.
public final class FormatVersions {
    /** The result of converting a value that contains a newer variant or enum constant. */
    private static final Object UNSUPPORTED = new Object();

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            List<Component> components = new ArrayList<>();
            for (RecordComponent component : type.getRecordComponents()) {
                Method accessor = component.getAccessor();
                accessor.setAccessible(true);
                components.add(new Component(
                        accessor,
                        getVersion(component),
                        findNewestVersion(component.getGenericType(), new HashSet<>()),
                        OptionalFields.getDefault(component)));
            }
            return new Layout(
                    RecordCodec.getConstructor(type),
                    components,
                    getVersion(type),
                    findNewestVersion(type, new HashSet<>()));
        }
    };

    private record Layout(Constructor<?> constructor, List<Component> components, int version, int newestVersion) {}

    private record Component(
            Method accessor,
            int version,
            int newestVersion,
            @Nullable Object defaultValue) {}

    private FormatVersions() {}

    /** Returns whether {@code value} uses no variant, constant or field that is {@link Since} a version after {@code version}. */
    public static boolean isSupported(Object value, int version) {
        return downgradeValue(value, version) == value;
    }

    /** Returns the message with which to refuse a request or a command that is not supported yet. */
    public static String describeUnsupported(Object value) {
        String subject = "this " + value.getClass().getSimpleName();
        if (value instanceof Request.Write write && write.transaction() != null) {
            subject = "a transaction";
        } else if (value instanceof Request.Write write && !write.statements().isEmpty()) {
            subject = "a write with " + Statement.describeExtensions(write.statements());
        } else if (value instanceof ControllerRequest.CreateToken create
                && create.token().hasExpiry()) {
            subject = "a token with an expiry time";
        } else if (value instanceof Request.Read || value instanceof Request.TentativeRead) {
            subject = "a scan, or a read with where, fields or a count,";
        }
        if (!isSupported(value, Release.CURRENT.formatVersion())) {
            return subject + " needs a feature that release " + Release.CURRENT.version() + " does not have";
        }
        return subject + " needs a feature of release " + Release.CURRENT.version()
                + "; upgrade every node, then run 'arcstore cluster finalize-upgrade'";
    }

    /** Returns {@code value} with its newer fields at their defaults, or null if it still has a newer variant or constant. */
    @SuppressWarnings("unchecked")
    public static <T> @Nullable T downgradeValue(T value, int version) {
        if (version >= Release.UNFINISHED_FORMAT_VERSION) {
            return value;
        }
        try {
            Object converted = convertValue(value, version);
            return converted == UNSUPPORTED ? null : (T) converted;
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedTypeError("cannot convert " + value.getClass() + " to version " + version, e);
        }
    }

    /** Returns the same instance if nothing changes. */
    private static @Nullable Object convertValue(@Nullable Object value, int version)
            throws ReflectiveOperationException {
        if (value instanceof Record) {
            return convertRecord(value, version);
        } else if (value instanceof List<?> list) {
            return convertList(list, version);
        }
        return value instanceof Enum<?> constant && getVersion(EnumCodec.getField(constant)) > version
                ? UNSUPPORTED
                : value;
    }

    private static Object convertList(List<?> list, int version) throws ReflectiveOperationException {
        List<@Nullable Object> elements = new ArrayList<>(list.size());
        boolean isChanged = false;
        for (Object element : list) {
            Object converted = convertValue(element, version);
            if (converted == UNSUPPORTED) {
                return UNSUPPORTED;
            }
            isChanged |= converted != element;
            elements.add(converted);
        }
        return isChanged ? elements : list;
    }

    private static Object convertRecord(Object record, int version) throws ReflectiveOperationException {
        Layout layout = LAYOUTS.get(record.getClass());
        if (layout.newestVersion() <= version) {
            return record;
        } else if (layout.version() > version) {
            return UNSUPPORTED;
        }
        @Nullable Object[] values = new Object[layout.components().size()];
        boolean isChanged = false;
        for (int index = 0; index < values.length; index++) {
            Component component = layout.components().get(index);
            Object value = component.accessor().invoke(record);
            if (component.version() > version && !Objects.deepEquals(component.defaultValue(), value)) {
                values[index] = component.defaultValue();
            } else {
                values[index] = component.newestVersion() > version ? convertValue(value, version) : value;
            }
            if (values[index] == UNSUPPORTED) {
                return UNSUPPORTED;
            }
            isChanged |= values[index] != value;
        }
        return isChanged ? layout.constructor().newInstance(values) : record;
    }

    private static int findNewestVersion(Type type, Set<Type> visited) {
        if (type instanceof ParameterizedType list) {
            return findNewestVersion(list.getActualTypeArguments()[0], visited);
        } else if (!visited.add(type)) {
            return 0;
        }
        Class<?> plainType = (Class<?>) type;
        int newest = getVersion(plainType);
        if (plainType.isRecord()) {
            for (RecordComponent component : plainType.getRecordComponents()) {
                newest = Math.max(
                        newest,
                        Math.max(getVersion(component), findNewestVersion(component.getGenericType(), visited)));
            }
        } else if (plainType.isEnum()) {
            for (AnnotatedElement constant : plainType.getFields()) {
                newest = Math.max(newest, getVersion(constant));
            }
        } else if (plainType.isSealed()) {
            for (Class<?> subtype : plainType.getPermittedSubclasses()) {
                newest = Math.max(newest, findNewestVersion(subtype, visited));
            }
        }
        return newest;
    }

    /** Returns the oldest version that may receive {@code element}. */
    private static int getVersion(AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return since == null ? 0 : since.value().getFormatVersion();
    }
}
