package io.arcstore.protocol;

import io.arcstore.model.format.Tag;

/** A request of the controller to an owner of an arc, for the data from which it chooses splits inside roots. */
public sealed interface SurveyRequest extends Request {
    long arcId();

    /** Asks for a {@link SurveyResponse.WriteSurvey}, which costs at most one seek. */
    @Tag(25210)
    record SurveyWrites(long arcId) implements SurveyRequest {}

    /** Asks for a {@link SurveyResponse.SizeSurvey}, which scans the whole arc. */
    @Tag(54334)
    record SurveySize(long arcId) implements SurveyRequest {}
}
